"""Episodes, gradient estimators and the fitted building model. Runs on controllers: imports only NumPy."""
