# What the flood's right answers cost
