"""Stores that older versions really wrote, with what those versions said of them."""
