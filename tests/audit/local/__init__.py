"""The audit on one machine, which `make audit` runs. ../README.md describes it."""
