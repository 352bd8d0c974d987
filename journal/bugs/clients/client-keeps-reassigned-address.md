# A client never reached a moved node whose old address another node had taken

A model-run test of 0.3.0 found it. `recreated-cluster-old-ranges.md` has its cause and its fix. The reproduction of this name shows it.
