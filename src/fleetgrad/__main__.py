"""`python -m fleetgrad`."""

from fleetgrad.cli.main import main

if __name__ == "__main__":
    main()
