"""How a host joins a run.

startup_checks, addresses  the checks of the directory and the ports, and this host's own address
turns                      in a crowd of starting hosts, lets a few go first
resuming, going_back       choose the step to start from
launching                  joins the live launch or makes one; its docstring lists its parts
"""
