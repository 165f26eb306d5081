# Narrow reports, and crowded pages

Found by a model that tried the page and the report in a browser.

| how it showed | cause | fix |
| --- | --- | --- |
| In a narrow or printed report, a case's name broke into single letters | Its column could wrap anywhere, and had no least width | It has one |
| A printed table lost its headings after a page | A table in a box that scrolls does not repeat them | The box does not scroll in print |
| The printed map was a third too narrow | Printing narrows the canvas, and no script draws it again | It keeps its shape |
| An ensemble's notes put its results 4,200 px down | The notes came first | The results do |
| Folders came as m1, m10, m2 | They were sorted by their letters | Numbers count as numbers |
| A resumed run's time began at zero | The list left out the time before the resume | It adds that |

The tests are the first three of `test_page_layouts.py`. For print they check the styles, and not a printed page.
