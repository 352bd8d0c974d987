# The final check of 0.6.0
