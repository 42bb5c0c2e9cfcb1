"""The library that runs on a controller. It needs only NumPy and PyNaCl."""
