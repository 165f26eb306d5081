# A change in S3 that no node meets is no bug

The README listed this as a known issue: on a cluster, an object that changes only where no node reads any more fails nothing.

It can give no wrong result. The command hashes every chunk of every object, and a node checks each chunk before it uses it. So a run that completes has used only the submitted bytes, and its report has their hashes.
Its results are those of a run that ended just before the change, which no rule could fail. `verify` names the object afterwards. A flood's files on shared storage have always had this rule.

A last look would need each object's tag in the catalog, or a second reading of all of them. All that it could do is throw right results away, such as a day's run when the next forecast replaces its rain.

The manual said that any change fails the run, and now says what holds. The expected failure became
`a_change_that_no_node_meets_leaves_the_results_of_the_submitted_object_and_verify_names_it`, which compares the results with a sequential run on the submitted bytes.
