# A survivor never used a vote that had arrived during a rebuild of the store

Found by a random walk of the model, among 1.5 million with tails. No process test has shown it. Both replicas stayed candidates until their link was replaced.

Cause: a survivor whose tail is released needs its peer's vote. It ignores a vote while it has no register. Once the rebuilt register had refused it, it asked again only before it had voted for itself.

Fix: it asks again in any phase, unless it has that vote. Cost: one message for each refusal.

Test: `survivor_of_a_released_tail_asks_again_for_a_vote_that_it_could_not_use_without_a_register`.
