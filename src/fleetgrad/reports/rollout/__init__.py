"""What the policy did to real meters: the acting group against the randomized control group."""
