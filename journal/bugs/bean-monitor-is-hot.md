# A bean's monitor that guards shared data is one hot lock (open)

It is the price of the fix for [singleton-monitor-two-nodes](singleton-monitor-two-nodes.md), which has the figures. A bean that read shared data on every call fell from about 700,000 calls a second to between 2,200 and 29,000, on a busy machine.
A job that uses a web session inside such a monitor can deadlock with a request on another node, until the session's lock times out. That was found by reading. Neither has a test yet.
