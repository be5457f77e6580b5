"""What the regression cases share. See ../README.md."""
