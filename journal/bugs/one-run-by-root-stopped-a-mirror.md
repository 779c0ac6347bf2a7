# One run by root stopped a mirror

A model that tested the unchanged programs found it. Five lists after one `mirror --once` by root, the service published no more.

**Cause.** Root's run left a folder that the service couldn't remove, and a failure to prune ended the publishing.

**Fix.** New folders and the lock go to the owner of the folder above. A failure to prune is only a warning, and spares no other file.

**Test.** `what_root_makes_in_a_services_mirror_is_the_services`
