"""FedPG-BR (Fan et al., 2021), the published baseline."""
