# The way to a server

## The question for several machines

Does the controller that works behind the benchmark's relay also work on a real tunnelled network with uneven hosts, and what does it cost other users?
One machine has no tunnels that share the servers' cores, and real networks have fooled every earlier controller. Nine small machines can tell: four for Sheaf, three for simfs, one for the store and one for the users.
