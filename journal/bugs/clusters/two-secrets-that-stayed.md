# A password in errors, and variables on a machine that had left

**Found by** a model testing the operator's tools.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A password in the agents' `AWS_ENDPOINT_URL` was in users' errors | only the keys were hidden | every URL in such an error loses its login | `a_password_in_the_address_of_the_agents_s3_server_reaches_no_user` |
| A voter that had left kept runs' `--env` values after `rm` | its agent stops, and never hears of the removal | an agent that is dismissed deletes its registry, if a voter shows all of that history | `a_voter_that_leaves_takes_no_variables_along` |

We also read every request that changes a run or a store. Each checks the owner or the admin.
