# Trying to break task endings
