# Leads from the testing of 0.13.0

Models acting as testers of 0.12.0, or of the fixes in 0.13.0, left these. Each comes from reading, or was seen once, and a later fix may have ended it. [Earlier leads](leads-0.12.md) are apart.
