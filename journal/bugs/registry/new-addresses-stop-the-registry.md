# New addresses or names stopped the registry for good

**Found by** a model testing the operator's tools. With all voters at new addresses, or two of three renamed, there was no leader, and the only advice was to empty every disk.

**Cause.** Raft dialled the stored addresses, which only a leader can change. A renamed disk gave up its Raft id at once, even if that ended the majority.

**Fix.** A member without a leader already asked its seeds and callers every 5 s. It now notes where each voter answered, and dials there. A folder with another name's registry is refused,
and the message gives the name. The tests are `voters_that_all_have_new_addresses_find_each_other_through_a_seed`, `lost_disks_may_be_replaced_at_new_addresses` and
`a_voter_under_another_name_is_told_its_own`.

The first version passed the script, whose `--join` lists every machine, and failed the tests, which list one: the other two never learnt of each other. So answers pass on
the addresses that were found. The script then still failed with emptied machines at new addresses, which the surviving voter had never heard of. So an empty
machine that finds voters but no leader calls on them (`a_voter_that_goes_on_running_finds_the_empty_machine_that_replaces_the_other`). Taking the name from the folder was rejected, since a cloned disk would then vote as its original.

**Cost.** A machine that has voted and whose host name changes needs `--name`, where it used to join as a new one.
