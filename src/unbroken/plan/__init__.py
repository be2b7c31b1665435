"""Pure functions for cuts, pools, routes and schedules."""
