# A late request undid a later one

Found by a model testing the core. A client's link lost its request for 7 s. The client repeated it on another link, got its answer and exited. Its kernel then delivered the first copy. An `rm` that had been refused
deleted the results of a run that was complete by then, and a `cancel` stopped a run that had been resumed.

Each request was safe to repeat, but not after the user's next one.

| option | verdict |
| --- | --- |
| Reset the link when giving it up | A copy in the network, or in a proxy, still arrives |
| An id in each request | Refusals would have to be committed too, and ids kept for ever |
| An expected state in each request | Six kinds of request, each with its own state, and `cancel`, `resume` comes back to the same one |
| **Obey only what arrives within 4 s of the agent's last word on that link** | The client sent it after that word, and waits 5 s. So it is still waiting |

A later one is answered with "ask again", which only a live client does. It costs 0.1 s on a link that has been idle. Submissions have their token.

Test: `a_request_that_arrives_after_its_client_may_have_given_it_up_changes_nothing`.
