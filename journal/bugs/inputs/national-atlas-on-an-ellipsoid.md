# The US National Atlas was projected on an ellipsoid

**Found by** a model testing the input formats. Rain in Esri's text for EPSG:9311 landed kilometres off.

**Cause.** That text has no name for the spherical form of the projection. PROJ itself reads it back as the ellipsoidal one.

**Fix.** The system's name decides, since nothing else in the text does.

**Test.** `test_the_us_national_atlas_is_on_a_sphere_in_esris_text_too`.
