"""Holds a Ledgerline cluster to its promises, through the `ledgerline` command alone. See README.md in this folder."""
