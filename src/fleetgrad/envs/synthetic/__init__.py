"""Small vectorized tasks on which the defence is tested besides the buildings."""
