import typescript from 'typescript-eslint'

export default [
  { ignores: ['src/schema.ts'] },
  ...typescript.configs.recommendedTypeChecked,
  { languageOptions: { parserOptions: { projectService: true } } },
]
