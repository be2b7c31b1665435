"""The sealed update: one layer state's optimizers and schedulers, under two rules that are checked at every update.

1. No value of another layer can be read. Each layer runs the whole model's optimizer, among stand-ins for all other
   parameters (guard.py, disguise.py). Classes that are known to treat each parameter by itself need none (audited.py).
2. All that the update's code can reach (reach.py) is either saved (graph.py) or never changes (frozen.py).

The rules refuse an effect without asking whether it does harm, so no update is ever made on trial.
Start with sealed.py.
"""
