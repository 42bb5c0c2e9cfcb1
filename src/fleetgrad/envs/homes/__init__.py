"""Homes with on/off equipment, which the controllers' hourly model can only approximate."""
