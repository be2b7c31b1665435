# Work stealing: the helper offers, to one peer at a time

## The question for real hosts

A replay of 497 hosts says that offers from the helper, with no rerouting, beat pushing to whoever was last heard to be ahead by 1 to 3%, and that slack for the slowest hosts gains up to 2%.
Its messages have a fixed price, and its hosts do not disturb each other. Do 128 real hosts agree, when the rules change from step to step within one run?
And what makes the training thread need 16% more processor time than the plain loop, which one machine does not show?
