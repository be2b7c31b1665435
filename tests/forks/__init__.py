"""`--init-from`."""
